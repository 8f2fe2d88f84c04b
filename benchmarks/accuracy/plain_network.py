"""A tabular network as a PyTorch user first writes it: default initialization, no regularizer."""

import torch
from torch import nn

EMBEDDING_SIZE = 8


class PlainNetwork(nn.Module):
    def __init__(self, config, encoding):
        super().__init__()
        self.embedding = nn.Embedding(encoding.bucket_count, EMBEDDING_SIZE)
        input_size = encoding.numeric_count + EMBEDDING_SIZE * encoding.categorical_count
        self.layers = nn.Sequential(
            nn.Linear(input_size, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 1)
        )

    def forward(self, numeric, categorical):
        return self.layers(torch.cat([numeric, self.embedding(categorical).flatten(1)], dim=1))
