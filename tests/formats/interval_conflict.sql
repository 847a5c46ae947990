CREATE TABLE scans (id int PRIMARY KEY, host int, duration interval)
CREATE UNIQUE INDEX slow_hosts ON scans (host) WHERE duration::interval second > '4 s'
INSERT INTO scans VALUES (1, 1, '4.75 s'), (2, 1, '4.5 s')
CREATE TABLE pauses (id int PRIMARY KEY, duration interval)
CREATE INDEX pause_durations ON pauses ((duration::interval second))
INSERT INTO pauses VALUES (1, '4 s')
