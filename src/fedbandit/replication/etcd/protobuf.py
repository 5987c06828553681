"""Message classes for the parts of etcd's formats that no Python package defines."""

from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory


def define_message(name: str, /, **field_types: type) -> Any:
    """Return a proto2 message class whose fields are numbered from 1. A `list` is a repeated uint64."""
    descriptor = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name=name)
    message = file.message_type.add(name=name)
    for number, (field_name, field_type) in enumerate(field_types.items(), start=1):
        message.field.add(
            name=field_name,
            number=number,
            type=descriptor.TYPE_BYTES if field_type is bytes else descriptor.TYPE_UINT64,
            label=descriptor.LABEL_REPEATED if field_type is list else descriptor.LABEL_OPTIONAL,
        )
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName(name))
