mod bare;
mod prefixes;
mod records;
