-- The services with the most failed attempts to connect. While any tap was missing, an attempt that seemed unanswered or
-- half-open is undetermined: the rest of its handshake may have passed there.
SELECT server_ip, server_port, count(*) AS attempts,
    countIf(handshake = 'refused') AS refused,
    countIf(handshake = 'unanswered' AND NOT partial) AS unanswered,
    countIf(handshake = 'half_open' AND NOT partial) AS half_open,
    countIf(handshake IN ('unanswered', 'half_open') AND partial) AS undetermined
FROM connections
WHERE ifNull(partial_scope, '') != 'own_taps' AND handshake != 'midstream'
GROUP BY server_ip, server_port
ORDER BY refused + unanswered + half_open DESC, undetermined DESC, server_ip, server_port
LIMIT 20;
