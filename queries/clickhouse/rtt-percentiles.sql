-- Percentiles of connections' lowest round-trip time, by the tap that saw the client.
SELECT tap, count(*) AS connections,
    quantileExactInclusive(0.5)(rtt_min_us) AS p50_us, quantileExactInclusive(0.95)(rtt_min_us) AS p95_us
FROM connections ARRAY JOIN c2s_taps AS tap
WHERE ifNull(partial_scope, '') != 'own_taps' AND rtt_min_us IS NOT NULL
GROUP BY tap
ORDER BY tap;
