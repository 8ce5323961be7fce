CREATE TABLE flows.crosstap_progress
(
    `records` String,
    `as_of_us` Int64,
    `progress` String
)
ENGINE = ReplacingMergeTree(as_of_us)
ORDER BY records
SETTINGS index_granularity = 8192, auto_statistics_types = '', default_compression_codec = 'LZ4'
