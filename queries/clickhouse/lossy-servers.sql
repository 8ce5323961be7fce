-- The servers that retransmit most, and on which side of the tap their segments were lost.
SELECT server_ip, server_port, count(*) AS connections,
    sum(s2c_packets) AS packets,
    sum(s2c_retransmissions) AS retransmissions,
    sum(s2c_lost_before_tap) AS lost_on_server_side,
    sum(s2c_lost_after_tap) AS lost_on_client_side
FROM connections
WHERE ifNull(partial_scope, '') != 'own_taps' AND s2c_retransmissions IS NOT NULL
GROUP BY server_ip, server_port
ORDER BY retransmissions DESC, server_ip, server_port
LIMIT 20;
