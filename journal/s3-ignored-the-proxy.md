# S3 requests ignored the proxy

An independent test of the libraries' contracts found that a site whose only route is a proxy could not read its shard. PyArrow takes a proxy only as an argument.
It now gets the one that links use, or `http_proxy` for a server without TLS, and `no_proxy` applies. It also ignored `AWS_CA_BUNDLE`, and a profile's `endpoint_url`,
so requests for a site's own server went to AWS. Both now apply.

Cost: a machine with `https_proxy` that reaches its store directly must name the store in `no_proxy`, as for the AWS CLI.

The same test found three faults of the proxy client:

- A 1xx response counted as a refusal. It now reads up to the final response.
- A `#` in a password ended the URL's authority, so the user name and the start of the password became the address, which events show. The last `@` now ends the credentials.
- `%E4` was decoded as UTF-8 and replaced. It is now sent as that byte.

It also noted that 503 can mean an overloaded proxy. Proxies send it for a refused destination too, so the status cannot tell them apart, and I left that.

Tests: `test_requests_use_the_proxy_unless_no_proxy_names_the_server`, `test_profile_selects_the_server` and `tests/transport/test_proxy.py`.
