-- What an owner has granted itself passes on with the object.
CREATE ROLE first_owner; CREATE ROLE next_owner; CREATE ROLE last_owner
CREATE SCHEMA owned AUTHORIZATION first_owner
CREATE TABLE owned.posting (id serial); CREATE VIEW owned.total AS SELECT 1; CREATE SEQUENCE owned.counter
ALTER TABLE owned.posting OWNER TO first_owner; ALTER VIEW owned.total OWNER TO first_owner; ALTER SEQUENCE owned.counter OWNER TO first_owner
CREATE SEQUENCE owned.stray OWNED BY owned.posting.id
CREATE SEQUENCE owned.stray; ALTER SEQUENCE owned.stray OWNED BY owned.posting.id
ALTER SEQUENCE owned.counter OWNED BY owned.posting.id; ALTER SEQUENCE owned.counter OWNED BY NONE; ALTER TABLE owned.posting ADD more serial
GRANT ALL ON ALL TABLES IN SCHEMA owned TO first_owner; GRANT ALL ON ALL SEQUENCES IN SCHEMA owned TO first_owner; GRANT ALL ON SCHEMA owned TO first_owner
ALTER TABLE owned.posting OWNER TO next_owner; ALTER VIEW owned.total OWNER TO next_owner; ALTER SEQUENCE owned.counter OWNER TO next_owner; ALTER SCHEMA owned OWNER TO next_owner
DROP ROLE first_owner
ALTER TABLE owned.posting OWNER TO last_owner; ALTER VIEW owned.total OWNER TO last_owner; ALTER SEQUENCE owned.counter OWNER TO last_owner; ALTER SCHEMA owned OWNER TO last_owner
DROP ROLE next_owner
DROP SCHEMA owned CASCADE
DROP ROLE last_owner
