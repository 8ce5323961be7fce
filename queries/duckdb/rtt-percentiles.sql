-- Percentiles of connections' lowest round-trip time, by the tap that saw the client.
SELECT tap, count(*) AS connections,
    quantile_cont(rtt_min_us, 0.5) AS p50_us, quantile_cont(rtt_min_us, 0.95) AS p95_us
FROM connections, unnest(c2s_taps) AS taps(tap)
WHERE partial_scope IS DISTINCT FROM 'own_taps' AND rtt_min_us IS NOT NULL
GROUP BY tap
ORDER BY tap;
