mod records;
mod sink;
