-- The connections that were exported in several pieces, joined again.
SELECT client_ip, client_port, server_ip, server_port, pieces, handshake, ending, partial, c2s_bytes, s2c_bytes
FROM connections WHERE pieces > 1
ORDER BY pieces DESC, first_seen
LIMIT 100;
