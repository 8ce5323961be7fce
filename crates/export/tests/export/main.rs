mod prefixes;
mod records;
