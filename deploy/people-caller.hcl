# A Vault policy for programs that encrypt and decrypt personal values. It can neither replace nor destroy a key.
path "people/data/*" { capabilities = ["create", "read"] }
