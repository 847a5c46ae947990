CREATE TABLE notes (id int PRIMARY KEY, rank int, body text)
CREATE INDEX note_bodies ON notes (lower(body), rank)
CREATE UNIQUE INDEX unique_bodies ON notes (body)
INSERT INTO notes VALUES (1, 1, repeat('Ö', 40000)), (2, 2, 'short')
CREATE TABLE pages (id int, rank int, body text, PRIMARY KEY (id, body))
CREATE INDEX page_ranks ON pages (rank)
INSERT INTO pages SELECT * FROM notes
