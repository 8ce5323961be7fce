mod prefixes;
mod records;
mod s3_faults;
mod sink;
mod table;
