-- The services with the most failed attempts to connect.
SELECT server_ip, server_port, count(*) AS attempts,
    count(*) FILTER (handshake = 'refused') AS refused,
    count(*) FILTER (handshake = 'unanswered') AS unanswered,
    count(*) FILTER (handshake = 'half_open') AS half_open
FROM records WHERE NOT partial AND handshake != 'midstream'
GROUP BY server_ip, server_port
ORDER BY refused + unanswered + half_open DESC, server_ip, server_port
LIMIT 20;
