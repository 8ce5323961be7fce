mod counts;
mod s3_faults;
mod stores;
