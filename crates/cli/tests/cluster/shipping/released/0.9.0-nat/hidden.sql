CREATE TABLE flows.hidden
(
    `client_ip` IPv6 CODEC(ZSTD(1)),
    `client_port` Int64 CODEC(ZSTD(1)),
    `server_ip` IPv6 CODEC(ZSTD(1)),
    `server_port` Int64 CODEC(ZSTD(1)),
    `roles_guessed` Bool CODEC(ZSTD(1)),
    `client_isn` Nullable(Int64) CODEC(ZSTD(1)),
    `first_seen` DateTime64(6, 'UTC') CODEC(ZSTD(1)),
    `last_seen` DateTime64(6, 'UTC') CODEC(ZSTD(1)),
    `handshake` LowCardinality(String) CODEC(ZSTD(1)),
    `ending` LowCardinality(String) CODEC(ZSTD(1)),
    `path` LowCardinality(String) CODEC(ZSTD(1)),
    `partial` Bool CODEC(ZSTD(1)),
    `partial_reasons` Array(LowCardinality(String)) CODEC(ZSTD(1)),
    `missing_taps` Array(LowCardinality(String)) CODEC(ZSTD(1)),
    `handshake_rtt_us` Nullable(Int64) CODEC(ZSTD(1)),
    `rtt_min_us` Nullable(Int64) CODEC(ZSTD(1)),
    `rtt_mean_us` Nullable(Int64) CODEC(ZSTD(1)),
    `rtt_max_us` Nullable(Int64) CODEC(ZSTD(1)),
    `rtt_samples` Int64 CODEC(ZSTD(1)),
    `client_rtt_us` Nullable(Int64) CODEC(ZSTD(1)),
    `server_rtt_us` Nullable(Int64) CODEC(ZSTD(1)),
    `rtt_mixes_clocks` Nullable(Bool) CODEC(ZSTD(1)),
    `rtt_taps` Array(LowCardinality(String)) CODEC(ZSTD(1)),
    `c2s_sightings` Int64 CODEC(ZSTD(1)),
    `c2s_sighted_bytes` Int64 CODEC(ZSTD(1)),
    `c2s_packets` Int64 CODEC(ZSTD(1)),
    `c2s_bytes` Int64 CODEC(ZSTD(1)),
    `c2s_taps` Array(LowCardinality(String)) CODEC(ZSTD(1)),
    `c2s_visibility` LowCardinality(String) CODEC(ZSTD(1)),
    `c2s_retransmissions` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_retransmitted_bytes` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_spurious_retransmissions` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_reordered` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_unclassified` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_gaps` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_gap_bytes` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_lost_before_tap` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_lost_between_taps` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_lost_after_tap` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_lost_between` Array(LowCardinality(String)) CODEC(ZSTD(1)),
    `c2s_zero_windows` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_first_seq` Nullable(Int64) CODEC(ZSTD(1)),
    `c2s_last_seq` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_sightings` Int64 CODEC(ZSTD(1)),
    `s2c_sighted_bytes` Int64 CODEC(ZSTD(1)),
    `s2c_packets` Int64 CODEC(ZSTD(1)),
    `s2c_bytes` Int64 CODEC(ZSTD(1)),
    `s2c_taps` Array(LowCardinality(String)) CODEC(ZSTD(1)),
    `s2c_visibility` LowCardinality(String) CODEC(ZSTD(1)),
    `s2c_retransmissions` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_retransmitted_bytes` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_spurious_retransmissions` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_reordered` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_unclassified` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_gaps` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_gap_bytes` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_lost_before_tap` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_lost_between_taps` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_lost_after_tap` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_lost_between` Array(LowCardinality(String)) CODEC(ZSTD(1)),
    `s2c_zero_windows` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_first_seq` Nullable(Int64) CODEC(ZSTD(1)),
    `s2c_last_seq` Nullable(Int64) CODEC(ZSTD(1)),
    `resumed_from` Nullable(DateTime64(6, 'UTC')) CODEC(ZSTD(1)),
    `partial_scope` LowCardinality(Nullable(String)) CODEC(ZSTD(1)),
    `nat` LowCardinality(Nullable(String)) CODEC(ZSTD(1)),
    `leg` LowCardinality(Nullable(String)) CODEC(ZSTD(1)),
    `nat_end` LowCardinality(Nullable(String)) CODEC(ZSTD(1)),
    `ip_version` UInt8 CODEC(ZSTD(1)),
    `batch` UInt64 CODEC(ZSTD(1)),
    `addresses` String ALIAS 'pseudonyms-d56dc181a41e1acf',
    INDEX by_isn client_isn TYPE bloom_filter(0.001) GRANULARITY 1,
    PROJECTION by_server
    (
        SELECT _part_offset
        ORDER BY server_ip
    ),
    PROJECTION by_batch
    (
        SELECT
            toDate(last_seen),
            batch,
            count()
        GROUP BY
            toDate(last_seen),
            batch
    )
)
ENGINE = MergeTree
PARTITION BY toDate(last_seen)
ORDER BY (client_ip, last_seen)
SETTINGS index_granularity = 1024, min_compress_block_size = 16384, min_rows_for_wide_part = 32000000, ttl_only_drop_parts = 1, materialize_ttl_recalculate_only = 1, non_replicated_deduplication_window = 10000, fsync_after_insert = 1, fsync_part_directory = 1, min_rows_to_fsync_after_merge = 1, auto_statistics_types = '', default_compression_codec = 'LZ4'
