# A Vault policy for tessel-erase.
path "people/data/*" { capabilities = ["read"] }
path "people/destroy/*" { capabilities = ["update"] }
