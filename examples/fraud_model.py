"""A fraud model with 40 million parameters: hashed feature crosses and an MLP, in PyTorch.

fraud_model.toml is its job file, and has the commands that train it.
"""

import torch
from torch import Tensor, nn

from gradmesh.data.encoding import FeatureEncoding
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig
from gradmesh.training.objective import compute_prior_logit

BUCKET_COUNT = 1_242_000
EMBEDDING_SIZE = 32
CROSS_COUNT = 28
HIDDEN_SIZES = (256, 64)
BINS_PER_DEVIATION = 2


class FraudModel(nn.Module):
    """Embeds each categorical column, and crosses of one with two binned numeric columns."""

    def __init__(self, encoding: FeatureEncoding, bucket_count: int = BUCKET_COUNT) -> None:
        super().__init__()
        numeric_count, categorical_count = encoding.numeric_count, encoding.categorical_count
        # The key of a field is a linear hash of its columns; the others have the multiplier 0.
        field_count = categorical_count + CROSS_COUNT
        is_member = torch.zeros(field_count, categorical_count + numeric_count, dtype=torch.bool)
        generator = torch.Generator().manual_seed(0)
        for field_index, members in enumerate(is_member):
            if categorical_count:
                members[field_index % categorical_count] = True
            if field_index >= categorical_count:
                columns = torch.randperm(numeric_count, generator=generator)[:2]
                members[categorical_count + columns] = True
        multipliers = torch.randint(2**24, is_member.shape, generator=generator) * is_member
        offsets = torch.randint(2**24, (field_count,), generator=generator)
        # Products in float64 are exact below 2**53, and CUDA has no integer matrix product.
        self.register_buffer("multipliers", multipliers.T.double(), persistent=False)
        self.register_buffer("offsets", offsets.double(), persistent=False)
        # Zero rows make a cross that is absent from the training data have no effect.
        table = torch.zeros(bucket_count, EMBEDDING_SIZE)
        self.embedding = nn.Embedding.from_pretrained(table, freeze=False, sparse=True)
        self.numeric_layer = nn.Linear(numeric_count, HIDDEN_SIZES[0])
        self.embedding_layer = nn.Linear(field_count * EMBEDDING_SIZE, HIDDEN_SIZES[0], bias=False)
        self.head = nn.Sequential(
            nn.ReLU(), nn.Linear(*HIDDEN_SIZES), nn.ReLU(), nn.Linear(HIDDEN_SIZES[1], 1)
        )
        nn.init.constant_(self.head[-1].bias, compute_prior_logit(encoding.positive_rate))

    def forward(self, numeric: Tensor, categorical: Tensor) -> Tensor:
        bins = (numeric * BINS_PER_DEVIATION).floor()
        columns = torch.cat([categorical.double(), bins.double()], dim=1)
        keys = torch.addmm(self.offsets, columns, self.multipliers).long()
        embedded = self.embedding(keys % self.embedding.num_embeddings).flatten(1)
        return self.head(self.numeric_layer(numeric) + self.embedding_layer(embedded))


def create_trainer(config: ModelConfig, encoding: FeatureEncoding) -> TorchTrainer:
    device = "cuda" if torch.cuda.is_available() else "cpu"
    return TorchTrainer(config, lambda: FraudModel(encoding).to(device))
