-- The commonest asymmetric routes, with every tap on the way out and on the way back.
SELECT c2s_taps, s2c_taps, count(*) AS connections,
    sum(c2s_bytes + s2c_bytes) AS bytes
FROM connections
WHERE ifNull(partial_scope, '') != 'own_taps' AND path = 'asymmetric'
GROUP BY c2s_taps, s2c_taps
ORDER BY connections DESC, bytes DESC
LIMIT 20;
