# The handshake accepted different initial values

An independent test of the PyTorch clients gave three workers a buffer of 1, 100 and 10,000. All were
accepted, and the first leader's value replaced the others. The fingerprint had only the signs of each
tensor's first 256 values.

It now also has three digits of a random projection of each whole tensor. An exact digest would refuse
processors that round their random numbers differently. By estimate, those still differ in the third digit
for a few tensors in 100,000; loading the initial values from a file avoids that. A stored fingerprint is a
prefix of the new one. The test is `test_fingerprint_covers_all_initial_values`.
