mod prefixes;
mod records;
mod sink;
mod table;
