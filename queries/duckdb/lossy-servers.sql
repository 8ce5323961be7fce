-- The servers that retransmit most, and on which side of the tap their segments were lost.
SELECT server_ip, server_port, count(*) AS connections,
    CAST(sum(s2c_packets) AS BIGINT) AS packets,
    CAST(sum(s2c_retransmissions) AS BIGINT) AS retransmissions,
    CAST(sum(s2c_lost_before_tap) AS BIGINT) AS lost_on_server_side,
    CAST(sum(s2c_lost_after_tap) AS BIGINT) AS lost_on_client_side
FROM connections
WHERE partial_scope IS DISTINCT FROM 'own_taps' AND s2c_retransmissions IS NOT NULL
GROUP BY server_ip, server_port
ORDER BY retransmissions DESC, server_ip, server_port
LIMIT 20;
