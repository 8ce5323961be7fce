-- The views that the other queries use. First say where the records are:
--   SET VARIABLE records = '/var/lib/crosstap/records/**/*.parquet';

CREATE OR REPLACE VIEW records AS FROM read_parquet(getvariable('records'));

-- Whether two sequence numbers lie within 1 MiB of each other, across the wrap. Null if either is unknown.
CREATE OR REPLACE MACRO seq_near(a, b) AS (a - b + 1048576) & 4294967295 <= 2097152;

-- One row per connection. A connection that is silent for longer than the idle timeout is exported in
-- pieces. A piece continues the one before it on the same endpoints if its sequence numbers carry on.
CREATE OR REPLACE VIEW connections AS
WITH sided AS (
    -- A later piece only guesses which end is the client, so order the ends by address.
    SELECT *,
        (client_ip, client_port) <= (server_ip, server_port) AS client_is_low,
        if(client_is_low, (client_ip, client_port, server_ip, server_port),
                          (server_ip, server_port, client_ip, client_port)) AS endpoints
    FROM records
), linked AS (
    SELECT *,
        seq_near(if(client_is_low, c2s_first_seq, s2c_first_seq),
                 lag(if(client_is_low, c2s_last_seq, s2c_last_seq)) OVER in_order) AS low_goes_on,
        seq_near(if(client_is_low, s2c_first_seq, c2s_first_seq),
                 lag(if(client_is_low, s2c_last_seq, c2s_last_seq)) OVER in_order) AS high_goes_on,
        coalesce(client_isn = lag(client_isn) OVER in_order, false)
            OR (handshake = 'midstream' AND coalesce(low_goes_on AND high_goes_on, low_goes_on, high_goes_on, false))
            AS continues
    FROM sided WINDOW in_order AS (PARTITION BY endpoints ORDER BY first_seen, last_seen)
), numbered AS (
    SELECT *, count(*) FILTER (NOT continues) OVER (PARTITION BY endpoints ORDER BY first_seen, last_seen) AS number
    FROM linked
), oriented AS (
    SELECT *,
        client_is_low = first(client_is_low) OVER (PARTITION BY endpoints, number ORDER BY first_seen) AS same_roles
    FROM numbered
)
SELECT
    arg_min(client_ip, first_seen) AS client_ip,
    arg_min(client_port, first_seen) AS client_port,
    arg_min(server_ip, first_seen) AS server_ip,
    arg_min(server_port, first_seen) AS server_port,
    min(first_seen) AS first_seen,
    max(last_seen) AS last_seen,
    count(*) AS pieces,
    coalesce(arg_max(handshake, first_seen) FILTER (handshake != 'midstream'), 'midstream') AS handshake,
    arg_max(ending, last_seen) AS ending,
    bool_or(partial) AS partial,
    min(rtt_min_us) AS rtt_min_us,
    sum(if(same_roles, c2s_packets, s2c_packets))::BIGINT AS c2s_packets,
    sum(if(same_roles, c2s_bytes, s2c_bytes))::BIGINT AS c2s_bytes,
    sum(if(same_roles, c2s_retransmissions, s2c_retransmissions))::BIGINT AS c2s_retransmissions,
    sum(if(same_roles, s2c_packets, c2s_packets))::BIGINT AS s2c_packets,
    sum(if(same_roles, s2c_bytes, c2s_bytes))::BIGINT AS s2c_bytes,
    sum(if(same_roles, s2c_retransmissions, c2s_retransmissions))::BIGINT AS s2c_retransmissions
FROM oriented GROUP BY endpoints, number;
