# A node that fills could not reach its origin

The folder remembers how the restore reached the repository. Three things made that useless later, so that the node never became whole.

- An endpoint or region from the environment was read only by the S3 client, and so was not stored. A service does not have the operator's environment.
- The access key was stored as text, and its secret as a path. After a rotation the node paired the old key with the new secret. A secret that is the node's own now goes with the node's own key.
  Comparing the paths was not enough, since `init` copies the file.
- `SIGHUP` reloaded only the shard's own repository.
