-- The views that the other queries use. First say where the records are:
--   CREATE VIEW records AS SELECT * FROM file('/var/lib/crosstap/records/**/*.parquet');
-- or s3('https://HOST/BUCKET/PREFIX/**/*.parquet') in place of file().

-- One row per connection. A connection that is silent for longer than the idle timeout is exported in
-- pieces. A piece continues the one before it on the same endpoints if its sequence numbers carry on.
CREATE OR REPLACE VIEW connections AS
WITH
    -- Whether two sequence numbers lie within 1 MiB of each other, across the wrap. Null if either is unknown.
    (a, b) -> bitAnd(a - b + 1048576, 4294967295) <= 2097152 AS seq_near,
    sided AS (
        -- A later piece only guesses which end is the client, so order the ends by address.
        SELECT *,
            assumeNotNull((client_ip, client_port) <= (server_ip, server_port)) AS client_is_low,
            if(client_is_low, (client_ip, client_port, server_ip, server_port),
                              (server_ip, server_port, client_ip, client_port)) AS endpoints
        FROM records
    ),
    linked AS (
        SELECT *,
            seq_near(if(client_is_low, c2s_first_seq, s2c_first_seq),
                     lagInFrame(if(client_is_low, c2s_last_seq, s2c_last_seq)) OVER in_order) AS low_goes_on,
            seq_near(if(client_is_low, s2c_first_seq, c2s_first_seq),
                     lagInFrame(if(client_is_low, s2c_last_seq, c2s_last_seq)) OVER in_order) AS high_goes_on,
            coalesce(client_isn = lagInFrame(client_isn) OVER in_order, 0)
                OR (handshake = 'midstream' AND coalesce(low_goes_on AND high_goes_on, low_goes_on, high_goes_on, 0))
                AS continues
        FROM sided WINDOW in_order AS (PARTITION BY endpoints ORDER BY first_seen, last_seen)
    ),
    numbered AS (
        SELECT *, countIf(NOT continues) OVER (PARTITION BY endpoints ORDER BY first_seen, last_seen) AS number
        FROM linked
    ),
    oriented AS (
        SELECT *,
            client_is_low = first_value(client_is_low) OVER (PARTITION BY endpoints, number ORDER BY first_seen)
                AS same_roles
        FROM numbered
    )
SELECT
    argMin(p.client_ip, p.first_seen) AS client_ip,
    argMin(p.client_port, p.first_seen) AS client_port,
    argMin(p.server_ip, p.first_seen) AS server_ip,
    argMin(p.server_port, p.first_seen) AS server_port,
    min(p.first_seen) AS first_seen,
    max(p.last_seen) AS last_seen,
    count() AS pieces,
    coalesce(argMax(nullIf(p.handshake, 'midstream'), p.first_seen), 'midstream') AS handshake,
    argMax(p.ending, p.last_seen) AS ending,
    max(p.partial) AS partial,
    min(p.rtt_min_us) AS rtt_min_us,
    sum(if(same_roles, p.c2s_packets, p.s2c_packets)) AS c2s_packets,
    sum(if(same_roles, p.c2s_bytes, p.s2c_bytes)) AS c2s_bytes,
    sum(if(same_roles, p.c2s_retransmissions, p.s2c_retransmissions)) AS c2s_retransmissions,
    sum(if(same_roles, p.s2c_packets, p.c2s_packets)) AS s2c_packets,
    sum(if(same_roles, p.s2c_bytes, p.c2s_bytes)) AS s2c_bytes,
    sum(if(same_roles, p.s2c_retransmissions, p.c2s_retransmissions)) AS s2c_retransmissions
FROM oriented AS p GROUP BY endpoints, number;
