-- The services with the most failed attempts to connect. While any tap was missing, an attempt that seemed unanswered or
-- half-open is undetermined: the rest of its handshake may have passed there.
SELECT server_ip, server_port, count(*) AS attempts,
    count(*) FILTER (handshake = 'refused') AS refused,
    count(*) FILTER (handshake = 'unanswered' AND NOT partial) AS unanswered,
    count(*) FILTER (handshake = 'half_open' AND NOT partial) AS half_open,
    count(*) FILTER (handshake IN ('unanswered', 'half_open') AND partial) AS undetermined
FROM connections
WHERE partial_scope IS DISTINCT FROM 'own_taps' AND handshake != 'midstream'
GROUP BY server_ip, server_port
ORDER BY refused + unanswered + half_open DESC, undetermined DESC, server_ip, server_port
LIMIT 20;
