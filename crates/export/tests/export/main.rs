mod prefixes;
mod records;
mod sink;
