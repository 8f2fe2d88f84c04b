"""PyTorch modules as trainers. `gradmesh.pytorch` exports the public names."""
